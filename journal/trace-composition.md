# Composing fragments into traces

## Problem

Fragments of about 32 launches bound the cost of a mismatch, but nearly every dependence then crosses a fragment
boundary and is looked up in the histories. In the stencil, that was 183 of 753 instructions for each task.

## Design

A trace only memoizes those look-ups. Verification, preconditions and release still happen fragment by fragment, so a
long trace delays no task and leaving one costs no analysis. Building the links is the same operation as releasing the
fragments, against private histories instead of the live ones.

## What we tried

Instructions for each replayed stencil task (800 tiles, one worker, callgrind), in entry look-ups and exit updates:

| Change | Instructions |
| --- | ---: |
| Predict the last trace that started with the same fragment; at least 256 fragments | 124 + 59 |
| Also follow branches: where an occurrence left a trace, remember the trace that it became | 43 + 13 |
| At least 512 fragments | 21 + under 13 |

The first guess was wrong because the stencil's period is 1,600 launches and a step is 30,400. Traces start with the
same fragments and differ only in where the step's end falls, so the prediction failed in most of them. Links of a common
prefix are equal, which lets another trace take over in the middle.

Counting the length in fragments was a second mistake. With index launches a fragment is 800 tasks, so 512 fragments
passed the limit on the size of links, none were built, and a task went from 33-37 ns to 82-91 ns. Counting launches
brought it back to 33 ns.

## Admission

Recording at the second occurrence keeps a stream with no repeats cheap, but doubles the warm-up and the cost of rare
events. Recording at the first fills the cache with fragments that never recur. The dictionary does the first while hits
pay for it (a credit of 8 MiB, refilled by hits) and the second otherwise. `dunmere` at 800 tiles analyzes 39,000 tasks in
all, 1.3 steps.

## Short loops

A loop of p tokens has no boundary token with probability e^(-p/32). Cuts at the maximum length would then drift, and
give up to p different fragments. So a fragment also ends at the token that ended the previous one, once it has 32 launches.
