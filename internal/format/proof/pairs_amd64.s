//go:build !purego

#include "textflag.h"

// Each SHA instruction waits for the one before, so a second message fits in the gaps. The first
// has its state in X1 and X2 and its schedule in X3 to X6, and the second has X7 to X12.

#define FOUR(i, s, t, w) \
	VPADDD      (16*i)(BX), w, X0; \
	SHA256RNDS2 X0, s, t;          \
	VPSHUFD     $0x0e, X0, X0;     \
	SHA256RNDS2 X0, t, s

#define NEXT(w, w1, w2, w3) \
	SHA256MSG1 w1, w;           \
	VPALIGNR   $4, w2, w3, X13; \
	VPADDD     X13, w, w;       \
	SHA256MSG2 w3, w

#define LATE(i, a, a1, a2, a3, b, b1, b2, b3) FOUR(i, X1, X2, a); FOUR(i, X7, X8, b)
#define EARLY(i, a, a1, a2, a3, b, b1, b2, b3) LATE(i, a, a1, a2, a3, b, b1, b2, b3); NEXT(a, a1, a2, a3); NEXT(b, b1, b2, b3)

#define SIXTEEN(R) \
	R(0, X3, X4, X5, X6, X9, X10, X11, X12); \
	R(1, X4, X5, X6, X3, X10, X11, X12, X9); \
	R(2, X5, X6, X3, X4, X11, X12, X9, X10); \
	R(3, X6, X3, X4, X5, X12, X9, X10, X11)

#define LOAD(at, from, order, x) VMOVDQU at(from), x; VPSHUFB order, x, x
#define BLOCK(from, a, b, c, d) LOAD(0, from, X15, a); LOAD(16, from, X15, b); LOAD(32, from, X15, c); LOAD(48, from, X15, d); ADDQ $64, from

// The instructions want the words ABEF and CDGH, highest first.
#define BEGIN(at, s, t) \
	LOAD(at, DI, X14, X13);     \
	LOAD((at+16), DI, X14, X0); \
	VPUNPCKHQDQ X13, X0, s;     \
	VPUNPCKLQDQ X13, X0, t

#define END(at, s, t) \
	VPUNPCKHQDQ s, t, X13;     \
	VPUNPCKLQDQ s, t, X0;      \
	VPSHUFB     X14, X13, X13; \
	VPSHUFB     X14, X0, X0;   \
	VMOVDQU     X13, at(DI);   \
	VMOVDQU     X0, (at+16)(DI)

// func compressPair(states *[2]Hash, first, second *byte, blocks int)
TEXT ·compressPair(SB), NOSPLIT, $0-32
	MOVQ    states+0(FP), DI
	MOVQ    first+8(FP), SI
	MOVQ    second+16(FP), DX
	MOVQ    blocks+24(FP), CX
	VMOVDQU ·bigEndian(SB), X15
	VPSHUFD $0x1b, X15, X14
	BEGIN(0, X1, X2)
	BEGIN(32, X7, X8)

block:
	VMOVDQU X1, (DI)
	VMOVDQU X2, 16(DI)
	VMOVDQU X7, 32(DI)
	VMOVDQU X8, 48(DI)
	BLOCK(SI, X3, X4, X5, X6)
	BLOCK(DX, X9, X10, X11, X12)
	LEAQ    ·roundConstants(SB), BX
	MOVQ    $3, AX

early:
	SIXTEEN(EARLY)
	ADDQ $64, BX
	DECQ AX
	JNZ  early

	SIXTEEN(LATE)
	VPADDD (DI), X1, X1
	VPADDD 16(DI), X2, X2
	VPADDD 32(DI), X7, X7
	VPADDD 48(DI), X8, X8
	DECQ   CX
	JNZ    block

	END(0, X1, X2)
	END(32, X7, X8)
	RET
