// These kernels are the loops of passes.go, which defines what they must do. TestKernelsAgreeWithTheLoops holds them to it.
//
// A body is hostile until it is verified. No read here leaves its buffer, for these reasons:
//   - An unchecked stream is read at most once for each record, and the tokens have that much room.
//   - Raw bits are read only from within the section, and rawSlack bytes follow it.
//   - castKernel checks each session's index, and stampsKernel each era's.
//   - The cells have spareCells after their end.

#include "go_asm.h"
#include "textflag.h"

// Every kernel keeps these. AX, BX, CX, DX and R11 are scratch.
#define D      DI
#define CELL   SI
#define BIT    R8
#define TOKENS R9

#define READER(field) (decoder_reader+field)(D)
#define HEAD(field)   (decoder_head+field)(D)

#define BEGIN \
	MOVQ d+0(FP), D;              \
	MOVQ READER(reader_bit), BIT; \
	MOVQ READER(reader_tokens), TOKENS

#define END MOVQ BIT, READER(reader_bit)

// TOKEN is quickByte of the stream base+AX, into AX.
#define TOKEN(base) \
	MOVL    (decoder_reader+reader_at+4*base)(D)(AX*4), DX; \
	LEAL    1(DX), BX;                                      \
	MOVL    BX, (decoder_reader+reader_at+4*base)(D)(AX*4); \
	MOVBLZX (TOKENS)(DX*1), AX

// NEED_TOKEN fails if the stream base+AX has ended.
#define NEED_TOKEN(base) \
	MOVL (decoder_reader+reader_at+4*base)(D)(AX*4), DX;  \
	CMPL DX, (decoder_reader+reader_end+4*base)(D)(AX*4); \
	JCC  fail

// UNTOKEN is untoken of the token in AX and the shift in CX, into the same two.
#define UNTOKEN \
	LEAQ    ·tokenRaw(SB), DX; \
	MOVBLZX (DX)(AX*1), BX;    \
	ADDL    BX, CX;            \
	LEAQ    ·tokenTop(SB), DX; \
	MOVBLZX (DX)(AX*1), AX;    \
	SHLXQ   CX, AX, AX

// BITS adds quickBits of CX to AX.
#define BITS \
	CMPQ    BIT, READER(reader_rawBits); \
	JHI     fail;                        \
	MOVQ    BIT, BX;                     \
	SHRQ    $3, BX;                      \
	ADDQ    READER(reader_raw), BX;      \
	MOVL    BIT, DX;                     \
	ANDL    $7, DX;                      \
	ADDQ    CX, BIT;                     \
	SHRXQ   DX, (BX), R11;               \
	CMPL    CX, $56;                     \
	JLS     6(PC);                       \
	MOVBLZX 8(BX), BX;                   \
	ADDL    BX, BX;                      \
	NOTL    DX;                          \
	SHLXQ   DX, BX, BX;                  \
	ORQ     BX, R11;                     \
	BZHIQ   CX, R11, R11;                \
	ORQ     R11, AX

// NUMBER reads into AX a number of the stream base+AX, whose shift is in CX.
#define NUMBER(base) TOKEN(base); UNTOKEN; BITS

// SMALL is NUMBER with no shift, for a stream whose numbers are mostly their own tokens.
#define SMALL(base, whole) \
	TOKEN(base);  \
	CMPL AX, $16; \
	JCS  whole;   \
	XORL CX, CX;  \
	UNTOKEN;      \
	BITS;         \
whole:

#define UNZIGZAG \
	SHRQ $1, AX; \
	SBBQ BX, BX; \
	XORQ BX, AX

// GAP_SHIFT is gapShift, into CX. It leaves AX zero.
#define GAP_SHIFT(room, left) \
	LZCNTQ  room, AX; \
	LZCNTQ  left, CX; \
	SUBL    AX, CX;   \
	XORL    AX, AX;   \
	SUBL    $3, CX;   \
	CMOVLLT AX, CX

// DIVIDE divides AX by a register, or by 1 if that is not positive.
#define DIVIDE(by) \
	MOVL    $1, DX; \
	TESTQ   by, by; \
	CMOVQLE DX, by; \
	CQO;            \
	IDIVQ   by

// CLAMP brings a register between 0 and a constant.
#define CLAMP(r, most) \
	XORL    DX, DX;    \
	TESTQ   r, r;      \
	CMOVQLT DX, r;     \
	MOVL    $most, DX; \
	CMPQ    r, DX;     \
	CMOVQGT DX, r

// FIND_SESSION points SESSION at the cell's, and has the cache fetch that of a later cell.
#define SESSION R10
#define FIND_SESSION \
	MOVL       (cell_session+const_spareCells*cell__size)(CELL), AX; \
	MOVL       cell_session(CELL), SESSION;                          \
	MOVQ       HEAD(head_sessions), BX;                              \
	IMUL3Q     $session__size, AX, AX;                               \
	IMUL3Q     $session__size, SESSION, SESSION;                     \
	PREFETCHT0 (BX)(AX*1);                                           \
	ADDQ       BX, SESSION

// ALL_CELLS starts a loop over the page's cells, of which there is at least one.
#define ALL_CELLS \
	MOVQ   decoder_cells(D), CELL;                \
	IMUL3Q $cell__size, (decoder_cells+8)(D), AX; \
	ADDQ   CELL, AX;                              \
	MOVQ   AX, stop-8(SP)

#define NEXT_CELL \
	ADDQ $cell__size, CELL; \
	CMPQ CELL, stop-8(SP);  \
	JCS  loop

// func castKernel(d *decoder) bool
#define MEMBER SI
#define NEXT   R12
#define ROOM   R13
#define LEFT   R14
TEXT ·castKernel(SB), NOSPLIT, $0-9
	BEGIN
	MOVQ decoder_cast(D), MEMBER
	MOVQ (decoder_cast+8)(D), LEFT
	XORL NEXT, NEXT

loop:
	MOVQ HEAD(head_sessions+8), ROOM
	SUBQ NEXT, ROOM
	GAP_SHIFT(ROOM, LEFT)
	NEED_TOKEN(const_pageCastGap)
	NUMBER(const_pageCastGap)
	CMPQ AX, ROOM
	JCC  fail
	ADDQ AX, NEXT
	MOVL NEXT, (MEMBER)
	INCQ NEXT
	ADDQ $4, MEMBER
	DECQ LEFT
	JNE  loop
	END
	MOVB $1, ret+8(FP)
	RET

fail:
	MOVB $0, ret+8(FP)
	RET

#undef MEMBER
#undef NEXT
#undef ROOM
#undef LEFT

// func runsKernel(d *decoder, end, records int) int
#define MEMBER   R12
#define ROOM     R13
#define CONTEXTS R10
#define ONE_LEFT R14
TEXT ·runsKernel(SB), NOSPLIT, $0-32
	BEGIN
	MOVQ   records+16(FP), ROOM
	SUBQ   end+8(FP), ROOM
	MOVQ   end+8(FP), CELL
	IMUL3Q $cell__size, CELL, CELL
	ADDQ   decoder_cells(D), CELL
	MOVQ   decoder_contexts(D), CONTEXTS
	MOVQ   $(1<<32), ONE_LEFT
	XORL   MEMBER, MEMBER

loop:
	MOVQ (CONTEXTS)(MEMBER*8), AX
	ANDQ decoder_mask(D), AX
	NEED_TOKEN(const_pageCount)
	SMALL(const_pageCount, counted)
	SUBQ AX, ROOM
	JCS  fail

	// nextCountContext
	LZCNTL  AX, BX
	MOVL    $27, DX
	CMPL    BX, DX
	CMOVLLT DX, BX
	MOVL    $35, DX
	SUBL    BX, DX
	MOVQ    DX, (CONTEXTS)(MEMBER*8)

	// One store fills a cell's session and, above it, how many of the run are left.
	MOVQ   decoder_cast(D), DX
	MOVL   (DX)(MEMBER*4), DX
	MOVQ   CELL, BX
	IMUL3Q $cell__size, AX, CX
	ADDQ   CX, CELL
	SHLQ   $32, AX
	ORQ    DX, AX

fill:
	MOVQ AX, cell_session(BX)
	SUBQ ONE_LEFT, AX
	MOVQ AX, (cell_session+cell__size)(BX)
	SUBQ ONE_LEFT, AX
	MOVQ AX, (cell_session+2*cell__size)(BX)
	SUBQ ONE_LEFT, AX
	MOVQ AX, (cell_session+3*cell__size)(BX)
	SUBQ ONE_LEFT, AX
	ADDQ $(4*cell__size), BX
	CMPQ BX, CELL
	JCS  fill
	INCQ MEMBER
	CMPQ MEMBER, (decoder_cast+8)(D)
	JCS  loop
	END
	MOVQ records+16(FP), AX
	SUBQ ROOM, AX
	MOVQ AX, ret+24(FP)
	RET

fail:
	MOVQ $-1, ret+24(FP)
	RET

#undef ROOM

// func pointsKernel(d *decoder) bool
#define SEQ   R12
#define CLOCK R13
#define LEFT  R14
TEXT ·pointsKernel(SB), NOSPLIT, $16-9
	BEGIN
	ALL_CELLS
	MOVL $1, LEFT

loop:
	FIND_SESSION
	CMPL    LEFT, $1
	CMOVQEQ (session_first+point_seq)(SESSION), SEQ
	CMOVQEQ (session_first+point_clock)(SESSION), CLOCK
	MOVL    cell_left(CELL), LEFT
	XORL    AX, AX
	CMPB    session_jitter(SESSION), $0
	SETNE   AX
	TOKEN(const_pageFlags)
	MOVB    AX, cell_flags(CELL)
	TESTB   $(const_atStart|const_atEnd), AX
	JNE     known

	// The gap, in the stream of seqContext.
	MOVQ    (session_last+point_seq)(SESSION), R11
	SUBQ    SEQ, R11
	MOVQ    R11, room-16(SP)
	GAP_SHIFT(R11, LEFT)
	SHRXQ   CX, R11, BX
	SHRL    $1, BX
	ANDL    $3, BX
	ADDL    $3, BX
	LEAL    -1(LEFT), DX
	CMPL    DX, $3
	CMOVLCS DX, AX
	TESTL   DX, DX
	CMOVLEQ BX, AX
	ANDQ    decoder_mask(D), AX
	NUMBER(const_pageSeq)
	MOVQ    room-16(SP), R11
	MOVQ    R11, CX
	SUBQ    AX, CX
	JCS     fail
	ADDQ    AX, SEQ

	// clockShift
	CMPQ    AX, CX
	CMOVQCS AX, CX
	LZCNTQ  CX, BX
	MOVBLZX session_jitter(SESSION), CX
	ADDQ    $(64-2*4), CX
	SUBQ    BX, CX
	SARQ    $1, CX
	CLAMP(CX, 56)

	// clockAfter, and its error.
	MOVQ  (session_last+point_clock)(SESSION), BX
	SUBQ  CLOCK, BX
	IMULQ BX, AX
	DIVIDE(R11)
	ADDQ  AX, CLOCK
	TESTB $const_noReading, cell_flags(CELL)
	JNE   store
	XORL  AX, AX
	NUMBER(const_pageClock)
	UNZIGZAG
	ADDQ  AX, CLOCK

store:
	MOVQ SEQ, (cell_point+point_seq)(CELL)
	MOVQ CLOCK, (cell_point+point_clock)(CELL)
	NEXT_CELL
	END
	MOVB $1, ret+8(FP)
	RET

known:
	TESTB   $const_atEnd, AX
	CMOVQNE (session_last+point_seq)(SESSION), SEQ
	CMOVQNE (session_last+point_clock)(SESSION), CLOCK
	JMP     store

fail:
	MOVB $0, ret+8(FP)
	RET

// func stampsKernel(d *decoder) bool
#define FLAGS  R12
#define WIDTH  R13
#define LATEST R14
TEXT ·stampsKernel(SB), NOSPLIT, $8-9
	BEGIN
	ALL_CELLS

loop:
	FIND_SESSION
	MOVBLZX cell_flags(CELL), FLAGS
	XORL    AX, AX
	CMPQ    HEAD(head_eras+8), $1
	JEQ     width
	SMALL(const_pageEra, era)
	CMPQ    AX, HEAD(head_eras+8)
	JCC     fail

width:
	MOVL    AX, cell_era(CELL)
	MOVLQSX session_width(SESSION), WIDTH
	MOVQ    (cell_point+point_clock)(CELL), LATEST
	TESTL   $const_noEarliest, FLAGS
	JNE     tick
	XORL    AX, AX
	CMPB    session_jitter(SESSION), $0
	SETNE   AX
	SMALL(const_pageWidth, widened)
	UNZIGZAG
	ADDQ    AX, WIDTH

tick:
	CMPB session_unit(SESSION), $const_stampUnit
	JEQ  unread

	// tickContext
	XORL    AX, AX
	XORL    CX, CX
	CMPB    session_jitter(SESSION), $0
	JEQ     miss
	INCL    AX
	TESTL   $(const_noEarliest|const_noReading), FLAGS
	JNE     miss
	MOVL    WIDTH, BX
	SHRL    $5, BX
	LZCNTL  BX, BX
	MOVL    $32, CX
	SUBL    BX, CX
	CMPQ    decoder_mask(D), $0
	JEQ     miss
	SHRXL   CX, WIDTH, AX
	ANDL    $31, AX
	LEAQ    ·widthContexts(SB), DX
	MOVBLZX (DX)(AX*1), AX

miss:
	NUMBER(const_pageTick)
	UNZIGZAG
	MOVQ WIDTH, R11
	SARQ $1, R11
	ADDQ AX, R11

	// tickAt
	MOVLQSX session_ticks(SESSION), AX
	SUBQ    (session_first+point_clock)(SESSION), LATEST
	IMULQ   LATEST, AX
	MOVQ    (session_last+point_clock)(SESSION), BX
	SUBQ    (session_first+point_clock)(SESSION), BX
	DIVIDE(BX)
	MOVLQSX session_firstTick(SESSION), LATEST
	ADDQ    R11, LATEST
	ADDQ    AX, LATEST

	// The reading.
	TESTL   $const_noReading, FLAGS
	JNE     unread
	MOVBLZX session_unit(SESSION), AX
	ANDL    $7, AX
	LEAQ    ·unitMicros(SB), DX
	MOVQ    (DX)(AX*8), AX
	IMULQ   (cell_point+point_clock)(CELL), AX

store:
	MOVQ    AX, (cell_point+point_clock)(CELL)
	MOVL    cell_era(CELL), BX
	IMUL3Q  $era__size, BX, BX
	ADDQ    HEAD(head_eras), BX
	MOVL    LATEST, AX
	SUBL    era_shift(BX), AX
	MOVL    AX, cell_latest(CELL)
	SUBL    WIDTH, AX
	MOVL    $const_noEarliestTick, DX
	TESTL   $const_noEarliest, FLAGS
	CMOVLNE DX, AX
	MOVL    AX, cell_earliest(CELL)

	// slots.of
	SUBQ  HEAD(head_slots+slots_start), LATEST
	MOVQ  HEAD(head_slots+slots_shift), CX
	SARXQ CX, LATEST, AX
	CLAMP(AX, (const_slotCount-1))
	MOVB  AX, cell_slot(CELL)
	NEXT_CELL
	END
	MOVB  $1, ret+8(FP)
	RET

unread:
	MOVQ $const_noReadingClock, AX
	JMP  store

fail:
	MOVB $0, ret+8(FP)
	RET

// func knownValuesKernel(d *decoder, cells []cell, scaled bool) int
#define DONE   R10
#define FILLED R12
#define SLOT   R13
#define GUESS  R14
TEXT ·knownValuesKernel(SB), NOSPLIT, $0-48
	BEGIN
	MOVQ cells_base+8(FP), CELL
	MOVL (decoder_memory+memory_filled)(D), FILLED
	XORL DONE, DONE

loop:
	// memory.nearest, and its wordContext.
	MOVBLZX cell_slot(CELL), SLOT
	ANDL    $(const_slotCount-1), SLOT
	MOVL    SLOT, CX
	NOTL    CX
	SHLXL   CX, FILLED, AX
	LZCNTL  AX, AX
	SHRXL   SLOT, FILLED, BX
	TZCNTL  BX, BX
	MOVL    SLOT, CX
	SUBL    AX, CX
	LEAL    (SLOT)(BX*1), DX
	CMPL    BX, AX
	CMOVLCS BX, AX
	CMOVLCS DX, CX
	ANDL    $(const_slotCount-1), CX
	MOVQ    (decoder_memory+memory_values)(D)(CX*8), GUESS
	LEAQ    ·wordContexts(SB), DX
	MOVBLZX (DX)(AX*1), AX
	CMPB    scaled+32(FP), $0
	JEQ     word
	TESTB   $const_asWord, cell_flags(CELL)
	JEQ     decimal
	XORL    AX, AX
	XORL    GUESS, GUESS

word:
	ANDQ    decoder_mask(D), AX
	SMALL(const_pageWord, coded)
	CMPQ    AX, $1
	JEQ     done
	LEAQ    -2(AX), AX
	CMOVQCS GUESS, AX
	CMPQ    AX, (decoder_words+8)(D)
	JCC     fail
	CMPB    scaled+32(FP), $0
	JEQ     remember
	JMP     store

decimal:
	// decimalContext
	MOVQ    GUESS, BX
	SARQ    $63, BX
	LEAQ    (GUESS)(GUESS*1), CX
	XORQ    CX, BX
	LZCNTQ  BX, BX
	SHLL    $7, AX
	SUBQ    BX, AX
	LEAQ    ·decimalContexts(SB), DX
	MOVBLZX 64(DX)(AX*1), AX
	ANDQ    decoder_mask(D), AX
	XORL    CX, CX
	NUMBER(const_pageDecimal)
	UNZIGZAG
	ADDQ    GUESS, AX

remember:
	BTSL SLOT, FILLED
	MOVQ AX, (decoder_memory+memory_values)(D)(SLOT*8)

store:
	MOVQ AX, cell_value(CELL)
	ADDQ $cell__size, CELL
	INCQ DONE
	CMPQ DONE, cells_len+16(FP)
	JCS  loop

done:
	END
	MOVL FILLED, (decoder_memory+memory_filled)(D)
	MOVQ DONE, ret+40(FP)
	RET

fail:
	MOVQ $-1, ret+40(FP)
	RET
