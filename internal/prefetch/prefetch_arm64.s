#include "textflag.h"

// func prefetchLines(address unsafe.Pointer, size uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	RET

// func FirstLines(ranges []Range)
TEXT ·FirstLines(SB), NOSPLIT, $0-24
	MOVD ranges_base+0(FP), R2
	MOVD ranges_len+8(FP), R3
	B    test

loop:
	MOVD.P 16(R2), R0
	PRFM   (R0), PLDL1KEEP

test:
	SUBS $1, R3
	BGE  loop
	RET

// Advances R0 by one line, but not past the last byte in R1, and prefetches it.
#define PREFETCH_NEXT \
	ADD  $64, R0        \
	CMP  R1, R0         \
	CSEL HI, R1, R0, R0 \
	PRFM (R0), PLDL1KEEP

// func prefetchTails(ranges []Range)
TEXT ·prefetchTails(SB), NOSPLIT, $0-24
	MOVD ranges_base+0(FP), R2
	MOVD ranges_len+8(FP), R3
	B    test

loop:
	LDP.P 16(R2), (R0, R1)
	ADD   R0, R1
	SUB   $1, R1
	PREFETCH_NEXT
	PREFETCH_NEXT
	PREFETCH_NEXT
	PREFETCH_NEXT
	PREFETCH_NEXT

test:
	SUBS $1, R3
	BGE  loop
	RET
