"""The harness of the cases in ../cases. ../README.md describes how to use it."""
