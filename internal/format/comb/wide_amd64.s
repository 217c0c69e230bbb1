//go:build !purego

#include "textflag.h"

// Z30 has the 51 bits of a limb, and Z31 has 19, which is 2^255 in the field.
#define CONSTANTS \
	MOVQ $0x7ffffffffffff, AX; VPBROADCASTQ AX, Z30; \
	MOVQ $19, AX; VPBROADCASTQ AX, Z31

// Z28 has the first limb of twice the prime, and Z29 each of the others.
#define TWICE_PRIME \
	MOVQ $0xfffffffffffda, AX; VPBROADCASTQ AX, Z28; \
	VPADDQ Z30, Z30, Z29

#define LOAD(p, a, b, c, d, e) \
	VMOVDQU64 (p), a; VMOVDQU64 64(p), b; VMOVDQU64 128(p), c; VMOVDQU64 192(p), d; VMOVDQU64 256(p), e

#define STORE(p, a, b, c, d, e) \
	VMOVDQU64 a, (p); VMOVDQU64 b, 64(p); VMOVDQU64 c, 128(p); VMOVDQU64 d, 192(p); VMOVDQU64 e, 256(p)

// CARRY takes limbs of any size to under 2^51 + 2^18.
#define CARRY(a, b, c, d, e) \
	VPSRLQ $51, a, Z20; VPSRLQ $51, b, Z21; VPSRLQ $51, c, Z22; VPSRLQ $51, d, Z23; VPSRLQ $51, e, Z24; \
	VPANDQ Z30, a, a; VPANDQ Z30, b, b; VPANDQ Z30, c, c; VPANDQ Z30, d, d; VPANDQ Z30, e, e; \
	VPMADD52LUQ Z31, Z24, a; VPADDQ Z20, b, b; VPADDQ Z21, c, c; VPADDQ Z22, d, d; VPADDQ Z23, e, e

#define EACH(op, a, b, c, d, e) \
	op a, a, a; op b, b, b; op c, c, c; op d, d, d; op e, e, e

// ROW adds the low or high 52 bits of y times each of Z0 to Z4.
#define ROW(op, y, a, b, c, d, e) \
	op y, Z0, a; op y, Z1, b; op y, Z2, c; op y, Z3, d; op y, Z4, e

#define FOLD(high, low) \
	VPMULLQ Z31, high, high; VPADDQ high, low, low

// func mul(z, x, y *elements)
TEXT ·mul(SB), NOSPLIT, $0-24
	MOVQ z+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DX
	CONSTANTS
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(DX, Z5, Z6, Z7, Z8, Z9)
	EACH(VPXORQ, Z10, Z11, Z12, Z13, Z14)
	EACH(VPXORQ, Z25, Z16, Z17, Z18, Z19)

	// A product's high half starts at bit 52, so it counts twice in the next limb.
	ROW(VPMADD52HUQ, Z5, Z11, Z12, Z13, Z14, Z25)
	ROW(VPMADD52HUQ, Z6, Z12, Z13, Z14, Z25, Z16)
	ROW(VPMADD52HUQ, Z7, Z13, Z14, Z25, Z16, Z17)
	ROW(VPMADD52HUQ, Z8, Z14, Z25, Z16, Z17, Z18)
	ROW(VPMADD52HUQ, Z9, Z25, Z16, Z17, Z18, Z19)
	EACH(VPADDQ, Z10, Z11, Z12, Z13, Z14)
	EACH(VPADDQ, Z25, Z16, Z17, Z18, Z19)
	ROW(VPMADD52LUQ, Z5, Z10, Z11, Z12, Z13, Z14)
	ROW(VPMADD52LUQ, Z6, Z11, Z12, Z13, Z14, Z25)
	ROW(VPMADD52LUQ, Z7, Z12, Z13, Z14, Z25, Z16)
	ROW(VPMADD52LUQ, Z8, Z13, Z14, Z25, Z16, Z17)
	ROW(VPMADD52LUQ, Z9, Z14, Z25, Z16, Z17, Z18)

	// Each of the ten is under 2^56, so nothing overflows.
	FOLD(Z25, Z10); FOLD(Z16, Z11); FOLD(Z17, Z12); FOLD(Z18, Z13); FOLD(Z19, Z14)
	CARRY(Z10, Z11, Z12, Z13, Z14)
	STORE(DI, Z10, Z11, Z12, Z13, Z14)
	VZEROUPPER
	RET

#define ADD_SUB(x, y, sum, bias) \
	VPADDQ y, x, sum; VPADDQ bias, x, x; VPSUBQ y, x, x

// func addSub(sum, difference, x, y *elements)
TEXT ·addSub(SB), NOSPLIT, $0-32
	MOVQ sum+0(FP), DI
	MOVQ difference+8(FP), BX
	MOVQ x+16(FP), SI
	MOVQ y+24(FP), DX
	CONSTANTS
	TWICE_PRIME
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(DX, Z5, Z6, Z7, Z8, Z9)
	ADD_SUB(Z0, Z5, Z10, Z28); ADD_SUB(Z1, Z6, Z11, Z29); ADD_SUB(Z2, Z7, Z12, Z29)
	ADD_SUB(Z3, Z8, Z13, Z29); ADD_SUB(Z4, Z9, Z14, Z29)
	CARRY(Z10, Z11, Z12, Z13, Z14)
	CARRY(Z0, Z1, Z2, Z3, Z4)
	STORE(DI, Z10, Z11, Z12, Z13, Z14)
	STORE(BX, Z0, Z1, Z2, Z3, Z4)
	VZEROUPPER
	RET

#define LIMB(low, right, high, left, limb) \
	VPSRLQ $right, low, limb; VPSLLQ $left, high, Z20; VPORQ Z20, limb, limb; VPANDQ Z30, limb, limb

// GATHER turns the 32 bytes at an offset from each of eight pointers into four rows of words, and those into limbs.
#define GATHER(at, a, b, c, d, e) \
	VMOVDQU64 at(R8), Y16; VINSERTI64X4 $1, at(R10), Z16, Z16; \
	VMOVDQU64 at(R9), Y17; VINSERTI64X4 $1, at(R11), Z17, Z17; \
	VMOVDQU64 at(R12), Y18; VINSERTI64X4 $1, at(CX), Z18, Z18; \
	VMOVDQU64 at(R13), Y19; VINSERTI64X4 $1, at(DX), Z19, Z19; \
	VPUNPCKLQDQ Z17, Z16, Z20; VPUNPCKHQDQ Z17, Z16, Z21; VPUNPCKLQDQ Z19, Z18, Z22; VPUNPCKHQDQ Z19, Z18, Z23; \
	VSHUFI64X2 $0x88, Z22, Z20, Z16; VSHUFI64X2 $0x88, Z23, Z21, Z17; \
	VSHUFI64X2 $0xdd, Z22, Z20, Z18; VSHUFI64X2 $0xdd, Z23, Z21, Z19; \
	VPANDQ Z30, Z16, a; LIMB(Z16, 51, Z17, 13, b); LIMB(Z17, 38, Z18, 26, c); LIMB(Z18, 25, Z19, 39, d); VPSRLQ $12, Z19, e

#define SWAP(sum, difference, at) \
	VPBLENDMQ difference, sum, K1, Z20; VMOVDQU64 Z20, at(DI); \
	VPBLENDMQ sum, difference, K1, Z20; VMOVDQU64 Z20, (320+at)(DI)

// func gather(to *[3]elements, from *[width]*addend, negative uint8)
TEXT ·gather(SB), NOSPLIT, $0-17
	MOVQ    to+0(FP), DI
	MOVQ    from+8(FP), SI
	MOVBLZX negative+16(FP), AX
	KMOVW   AX, K1
	CONSTANTS
	TWICE_PRIME
	MOVQ    (SI), R8; MOVQ 8(SI), R9; MOVQ 16(SI), R10; MOVQ 24(SI), R11
	MOVQ    32(SI), R12; MOVQ 40(SI), R13; MOVQ 48(SI), CX; MOVQ 56(SI), DX
	GATHER(0, Z0, Z1, Z2, Z3, Z4)
	GATHER(32, Z5, Z6, Z7, Z8, Z9)
	SWAP(Z0, Z5, 0); SWAP(Z1, Z6, 64); SWAP(Z2, Z7, 128); SWAP(Z3, Z8, 192); SWAP(Z4, Z9, 256)
	GATHER(64, Z0, Z1, Z2, Z3, Z4)
	VPSUBQ  Z0, Z28, K1, Z0; VPSUBQ Z1, Z29, K1, Z1; VPSUBQ Z2, Z29, K1, Z2; VPSUBQ Z3, Z29, K1, Z3; VPSUBQ Z4, Z29, K1, Z4
	ADDQ    $640, DI
	STORE(DI, Z0, Z1, Z2, Z3, Z4)
	VZEROUPPER
	RET

// func prefetch(sums []*addend)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVQ sums_base+0(FP), SI
	MOVQ sums_len+8(FP), CX

next:
	MOVQ       -8(SI)(CX*8), AX
	PREFETCHT0 (AX)
	PREFETCHT0 95(AX)
	DECQ       CX
	JNZ        next
	RET
