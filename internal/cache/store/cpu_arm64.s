#include "textflag.h"

// func orderMemory()
TEXT ·orderMemory(SB), NOSPLIT, $0-0
	DMB $0xb // inner shareable, loads and stores
	RET

// func storeRelease(target *atomic.Int64, value int64)
TEXT ·storeRelease(SB), NOSPLIT, $0-16
	MOVD target+0(FP), R0
	MOVD value+8(FP), R1
	STLR R1, (R0)
	RET
