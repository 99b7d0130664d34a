"""Counts the lines of standard input, and needs 3 s for that at their end."""
import sys
import time

sys.stdin.readline()
print("first line", file=sys.stderr)
line_count = 1 + len(sys.stdin.readlines())
print("end of input", file=sys.stderr)
time.sleep(3)
print(line_count)
