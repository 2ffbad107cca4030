#include "textflag.h"

// func prefetchLines(address unsafe.Pointer, size uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        loop
	RET

// func FirstLines(ranges []Range)
TEXT ·FirstLines(SB), NOSPLIT, $0-24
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

// func prefetchTails(ranges []Range)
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
