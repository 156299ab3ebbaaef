// sumKernel is Record.Sum for short records: putNumbers, and XXH3's 128-bit hash of 65 to 128 bytes.
// TestASummerGivesEachRecordsOwnSum holds it to the library's.

#include "go_asm.h"
#include "textflag.h"

// XXH3's default secret, its primes 1, 2 and 4, and its avalanche's multiplier.
DATA secret<>+0(SB)/8, $0xbe4ba423396cfeb8
DATA secret<>+8(SB)/8, $0x1cad21f72c81017c
DATA secret<>+16(SB)/8, $0xdb979083e96dd4de
DATA secret<>+24(SB)/8, $0x1f67b3b7a4a44072
DATA secret<>+32(SB)/8, $0x78e5c0cc4ee679cb
DATA secret<>+40(SB)/8, $0x2172ffcc7dd05a82
DATA secret<>+48(SB)/8, $0x8e2443f7744608b8
DATA secret<>+56(SB)/8, $0x4c263a81e69035e0
DATA secret<>+64(SB)/8, $0xcb00c391bb52283c
DATA secret<>+72(SB)/8, $0xa32e531b8b65d088
DATA secret<>+80(SB)/8, $0x4ef90da297486471
DATA secret<>+88(SB)/8, $0xd8acdea946ef1938
DATA secret<>+96(SB)/8, $0x3f349ce33f76faa8
DATA secret<>+104(SB)/8, $0x1d4f0bc7c7bbdcf9
DATA secret<>+112(SB)/8, $0x3159b4cd4be0518a
DATA secret<>+120(SB)/8, $0x647378d9c97e9fc8
DATA secret<>+128(SB)/8, $0x9e3779b185ebca87
DATA secret<>+136(SB)/8, $0xc2b2ae3d27d4eb4f
DATA secret<>+144(SB)/8, $0x85ebca77c2b2ae63
DATA secret<>+152(SB)/8, $0x165667919e3779f9
GLOBL secret<>(SB), RODATA|NOPTR, $160

#define SECRET R14
#define PRIME1 128(SECRET)
#define PRIME2 136(SECRET)
#define PRIME4 144(SECRET)

#define RECORD    SI
#define SUM       DI
#define NEXT      R8  // the buffer that is being spelt
#define NEXT_SIZE R9
#define IN        R10 // the one that is being hashed
#define SIZE      R11
#define LO        R12
#define HI        R13

// FOLD adds to a half the folded product of two words under a key.
#define FOLD(a, b, key, half) \
	MOVQ a, AX;               \
	MOVQ b, DX;               \
	LEAQ (AX)(DX*1), CX;      \
	XORQ key(SECRET), AX;     \
	XORQ (key+8)(SECRET), DX; \
	MULQ DX;                  \
	XORQ DX, AX;              \
	ADDQ AX, half

// MIX takes the 16 bytes at an offset, and the 16 that end as far before the end.
#define MIX(at) \
	FOLD(at(IN), (at+8)(IN), (2*at), LO);                           \
	MOVQ CX, BX;                                                    \
	FOLD((-at-16)(IN)(SIZE*1), (-at-8)(IN)(SIZE*1), (2*at+16), HI); \
	XORQ CX, LO;                                                    \
	XORQ BX, HI

#define AVALANCHE(r) \
	MOVQ  r, AX;          \
	SHRQ  $37, AX;        \
	XORQ  AX, r;          \
	IMULQ 152(SECRET), r; \
	MOVQ  r, AX;          \
	SHRQ  $32, AX;        \
	XORQ  AX, r

// func sumKernel(fact []Record, sums *Sum, total *Sum, buffers *[2]spelling, text int) int
TEXT ·sumKernel(SB), NOSPLIT, $8-64
	MOVQ   fact_base+0(FP), RECORD
	MOVQ   fact_len+8(FP), AX
	IMUL3Q $Record__size, AX, AX
	ADDQ   RECORD, AX
	MOVQ   AX, stop-8(SP)
	MOVQ   sums+24(FP), SUM
	MOVQ   buffers+40(FP), NEXT
	LEAQ   const_spellingSize(NEXT), IN
	LEAQ   secret<>(SB), SECRET
	XORL   SIZE, SIZE

	// Hashing bytes that were only just written would wait for them to reach the cache. So each turn spells one record, and hashes the one before.
spell:
	XORL NEXT_SIZE, NEXT_SIZE
	CMPQ RECORD, stop-8(SP)
	JCC  hash
	CMPQ Record_Extra(RECORD), $0
	JNE  hash
	MOVQ (Record_Value+Value_Text+8)(RECORD), CX
	CMPQ CX, $const_shortText
	JHI  hash
	MOVQ text+48(FP), DX
	LEAQ (1-65)(DX)(CX*1), AX
	CMPQ AX, $(128-65)
	JHI  hash

	// The text is copied with whatever follows it, which is safe unless that is on the next page.
	MOVQ    (Record_Value+Value_Text)(RECORD), BX
	TESTQ   CX, CX
	CMOVQEQ SECRET, BX
	MOVL    BX, AX
	ANDL    $4095, AX
	CMPL    AX, $(4096-const_shortText)
	JHI     hash
	MOVOU   (BX), X0
	MOVOU   16(BX), X1
	MOVB    CX, (NEXT)(DX*1)
	MOVOU   X0, 1(NEXT)(DX*1)
	MOVOU   X1, 17(NEXT)(DX*1)
	LEAQ    1(DX)(CX*1), NEXT_SIZE

	MOVQ    Record_Teller(RECORD), AX
	MOVQ    Teller_Hash(AX), AX
	MOVQ    AX, (NEXT)
	MOVQ    Record_Seq(RECORD), AX
	MOVQ    AX, 8(NEXT)
	MOVQ    (Record_Value+Value_Mant)(RECORD), AX
	MOVQ    AX, 16(NEXT)
	MOVQ    Record_ObservedAt(RECORD), AX
	MOVQ    AX, 24(NEXT)
	MOVQ    (Record_Stamp+Stamp_Era)(RECORD), AX
	MOVQ    AX, 32(NEXT)
	MOVL    (Record_Stamp+Stamp_Earliest)(RECORD), AX
	MOVL    (Record_Stamp+Stamp_Latest)(RECORD), BX
	SHLQ    $32, AX
	ORQ     BX, AX
	MOVQ    AX, 40(NEXT)
	MOVWLZX (Record_Value+Value_Exp)(RECORD), AX
	SHLQ    $8, AX
	ORB     (Record_Value+Value_Kind)(RECORD), AX
	SHLQ    $8, AX
	ORB     Record_Confidence(RECORD), AX
	SHLQ    $8, AX
	ORB     Record_HomeOnly(RECORD), AX
	MOVQ    AX, 48(NEXT)
	ADDQ    $Record__size, RECORD

hash:
	TESTQ SIZE, SIZE
	JEQ   turn
	MOVQ  SIZE, LO
	IMULQ PRIME1, LO
	XORL  HI, HI
	CMPQ  SIZE, $96
	JLS   short
	MIX(48)

short:
	MIX(32)
	MIX(16)
	MIX(0)
	LEAQ  (LO)(HI*1), BX
	IMULQ PRIME1, LO
	IMULQ PRIME4, HI
	IMULQ PRIME2, SIZE
	ADDQ  LO, HI
	ADDQ  SIZE, HI
	AVALANCHE(HI)
	AVALANCHE(BX)
	NEGQ  HI
	MOVQ  HI, Sum_Hi(SUM)
	MOVQ  BX, Sum_Lo(SUM)
	ADDQ  $Sum__size, SUM
	MOVQ  total+32(FP), AX
	ADDQ  HI, Sum_Hi(AX)
	ADDQ  BX, Sum_Lo(AX)

turn:
	XCHGQ NEXT, IN
	MOVQ  NEXT_SIZE, SIZE
	TESTQ SIZE, SIZE
	JNE   spell
	SUBQ  sums+24(FP), SUM
	SHRQ  $4, SUM
	MOVQ  SUM, ret+56(FP)
	RET
