# The checksum collided on small tiles

Case: admin-checksum-collides-for-small-tiles. Found by a model acting as a tester.

**Symptom.** 256 states of two tiles of three bytes had 136 checksums.

**Cause.** The tile index is the seed of XXH3, which XORs it into an input of up to 240 bytes. Two tiles that exchange their values and flip
the bits in which their seeds differ exchange their hashes, and the checksum is the sum.

| Bytes | The bits that must flip in both tiles |
| --- | --- |
| 1 to 3 | The low bits of one byte |
| 4 | None exist below 65,536 tiles: the halves of the key differ in different bits |
| 5 to 8 | The low bits of one 32-bit word, and the top byte of another. Below 8 the words overlap, and no small values fit both |
| 9 to 240 | The low bits of every 64-bit word that is loaded. The loads overlap unless the size is a multiple of 16 |

**Fix.** Tiles of 1 to 3 bytes, and those of 8 or 16 bytes with several integers, hash the pair of their own hash and their index. The first tile keeps its hash, so that a field of one tile does too.
So does a run that 0.7.0 or an earlier version has started.

**Tried.** The same for all tiles of up to 240 bytes. That changed the checksum of `coastal`, which has tiles of 16 and of 64 to 112 bytes, and so that of
every recorded run, and any comparison with an earlier version.

**What remains.** Tiles of floats or structures of up to 240 bytes, and tiles of 17 to 240 bytes of integers, still collide if two of them
exchange their values and each word changes in exactly those bits. The checksum is no defence against constructed inputs.

**Test.** The case, and `Checksum.DistinguishesSmallTilesOfIntegers`.
