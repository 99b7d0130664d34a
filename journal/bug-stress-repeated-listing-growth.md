# Listing a directory that the program consumes needed quadratic space

Case: `stress-repeated-listing-growth`. Found by a model tester of the part `stress`.

A program listed 2,500 inputs and removed one in each step. The agent grew to 774 MiB, because the journal got the whole
listing whenever it differed from the last one.

A repeat makes the program's own removals again, so a listing that differs only by those gets no entry. The agent of the
case now has 14 MiB. The fix costs nothing.
