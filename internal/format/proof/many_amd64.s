//go:build !purego

#include "textflag.h"

// Each register holds one word of all 16 messages: Z0 to Z7 the state, and Z16 to Z31 the schedule.

#define LOAD(i, w) \
	MOVL      (4*i)(DX), AX; \
	VMOVDQU32 (SI)(AX*1), w; \
	VPSHUFB   Z15, w, w

// WORDS transposes four registers within each quarter, and QUARTERS transposes their quarters.
#define WORDS(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z8;   \
	VPUNPCKHDQ  b, a, Z9;   \
	VPUNPCKLDQ  d, c, Z10;  \
	VPUNPCKHDQ  d, c, Z11;  \
	VPUNPCKLQDQ Z10, Z8, a; \
	VPUNPCKHQDQ Z10, Z8, b; \
	VPUNPCKLQDQ Z11, Z9, c; \
	VPUNPCKHQDQ Z11, Z9, d

#define QUARTERS(a, b, c, d) \
	VSHUFI32X4 $0x44, b, a, Z8;   \
	VSHUFI32X4 $0xee, b, a, Z9;   \
	VSHUFI32X4 $0x44, d, c, Z10;  \
	VSHUFI32X4 $0xee, d, c, Z11;  \
	VSHUFI32X4 $0x88, Z10, Z8, a; \
	VSHUFI32X4 $0xdd, Z10, Z8, b; \
	VSHUFI32X4 $0x88, Z11, Z9, c; \
	VSHUFI32X4 $0xdd, Z11, Z9, d

#define LOAD4(i, a, b, c, d) LOAD(i, a); LOAD((i+1), b); LOAD((i+2), c); LOAD((i+3), d); WORDS(a, b, c, d)

// The truth tables of a three-way xor, and of the functions Ch and Maj of FIPS 180-4.
#define XOR $0x96
#define CH  $0xca
#define MAJ $0xe8

// SIGMA leaves its result in Z8. Its third term is a rotation or a shift.
#define SIGMA(x, first, second, THIRD, third) \
	VPRORD     $first, x, Z8;  \
	VPRORD     $second, x, Z9; \
	THIRD      $third, x, Z10; \
	VPTERNLOGD XOR, Z10, Z9, Z8

#define ROUND(i, a, b, c, d, e, f, g, h, w, w1, w9, w14) \
	VPADDD.BCST (4*i)(BX), w, Z11; \
	VPADDD      Z11, h, h;         \
	VMOVDQA32   e, Z11;            \
	VPTERNLOGD  CH, g, f, Z11;     \
	VPADDD      Z11, h, h;         \
	SIGMA(e, 6, 11, VPRORD, 25);   \
	VPADDD      Z8, h, h;          \
	VPADDD      h, d, d;           \
	VMOVDQA32   a, Z11;            \
	VPTERNLOGD  MAJ, c, b, Z11;    \
	SIGMA(a, 2, 13, VPRORD, 22);   \
	VPADDD      Z8, Z11, Z11;      \
	VPADDD      Z11, h, h

// EARLY is a round that then replaces its word with the one for 16 rounds later.
#define EARLY(i, a, b, c, d, e, f, g, h, w, w1, w9, w14) \
	ROUND(i, a, b, c, d, e, f, g, h, w, w1, w9, w14); \
	SIGMA(w1, 7, 18, VPSRLD, 3);    \
	VPADDD Z8, w, w;                \
	VPADDD w9, w, w;                \
	SIGMA(w14, 17, 19, VPSRLD, 10); \
	VPADDD Z8, w, w

#define SIXTEEN(R) \
	R(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, Z17, Z25, Z30);  \
	R(1, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, Z18, Z26, Z31);  \
	R(2, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, Z19, Z27, Z16);  \
	R(3, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, Z20, Z28, Z17);  \
	R(4, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, Z21, Z29, Z18);  \
	R(5, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, Z22, Z30, Z19);  \
	R(6, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, Z23, Z31, Z20);  \
	R(7, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, Z24, Z16, Z21);  \
	R(8, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, Z25, Z17, Z22);  \
	R(9, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, Z26, Z18, Z23);  \
	R(10, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, Z27, Z19, Z24); \
	R(11, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, Z28, Z20, Z25); \
	R(12, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, Z29, Z21, Z26); \
	R(13, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, Z30, Z22, Z27); \
	R(14, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, Z31, Z23, Z28); \
	R(15, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, Z16, Z24, Z29)

#define STATE(F) F(0, Z0); F(1, Z1); F(2, Z2); F(3, Z3); F(4, Z4); F(5, Z5); F(6, Z6); F(7, Z7)

#define BEGIN(i, z) \
	VMOVDQU32    (64*i)(DI), z;                   \
	VPBROADCASTD ·initialState+(4*i)(SB), K1, z; \
	VMOVDQU32    z, (64*i)(DI)

#define END(i, z) \
	VPADDD    (64*i)(DI), z, z; \
	VMOVDQU32 z, (64*i)(DI)

// func compress(state *[8][16]uint32, fresh uint16, base *byte, at *[16]uint32, blocks int)
TEXT ·compress(SB), NOSPLIT, $0-40
	MOVQ            state+0(FP), DI
	MOVWLZX         fresh+8(FP), AX
	MOVQ            base+16(FP), SI
	MOVQ            at+24(FP), DX
	MOVQ            blocks+32(FP), CX
	KMOVW           AX, K1
	VBROADCASTI32X4 ·bigEndian(SB), Z15
	STATE(BEGIN)

block:
	LOAD4(0, Z16, Z17, Z18, Z19)
	LOAD4(4, Z20, Z21, Z22, Z23)
	LOAD4(8, Z24, Z25, Z26, Z27)
	LOAD4(12, Z28, Z29, Z30, Z31)
	QUARTERS(Z16, Z20, Z24, Z28)
	QUARTERS(Z17, Z21, Z25, Z29)
	QUARTERS(Z18, Z22, Z26, Z30)
	QUARTERS(Z19, Z23, Z27, Z31)
	LEAQ ·roundConstants(SB), BX
	MOVQ $3, AX

early:
	SIXTEEN(EARLY)
	ADDQ $64, BX
	DECQ AX
	JNZ  early

	SIXTEEN(ROUND)
	STATE(END)
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	VZEROUPPER
	RET
