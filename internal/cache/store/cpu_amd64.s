#include "textflag.h"

// func prefetchLines(ranges []memoryRange)
TEXT ·prefetchLines(SB), NOSPLIT, $0-24
	MOVQ ranges_base+0(FP), SI
	MOVQ ranges_len+8(FP), CX
	JMP  test

loop:
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	ADDQ       $16, SI

test:
	DECQ CX
	JGE  loop
	RET

// Advances AX by one line, but not past the last byte in BX, and prefetches it.
#define PREFETCH_NEXT \
	ADDQ       $64, AX \
	CMPQ       AX, BX  \
	CMOVQHI    BX, AX  \
	PREFETCHT0 (AX)

// func prefetchTails(ranges []memoryRange)
TEXT ·prefetchTails(SB), NOSPLIT, $0-24
	MOVQ ranges_base+0(FP), SI
	MOVQ ranges_len+8(FP), CX
	JMP  test

loop:
	MOVQ (SI), AX
	MOVQ 8(SI), BX
	LEAQ -1(AX)(BX*1), BX
	PREFETCH_NEXT
	PREFETCH_NEXT
	PREFETCH_NEXT
	PREFETCH_NEXT
	PREFETCH_NEXT
	ADDQ $16, SI

test:
	DECQ CX
	JGE  loop
	RET

// func storeRelease(target *atomic.Int64, value int64)
TEXT ·storeRelease(SB), NOSPLIT, $0-16
	MOVQ target+0(FP), AX
	MOVQ value+8(FP), BX
	MOVQ BX, (AX)
	RET
