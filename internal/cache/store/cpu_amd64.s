#include "textflag.h"

// func storeRelease(target *atomic.Int64, value int64)
TEXT ·storeRelease(SB), NOSPLIT, $0-16
	MOVQ target+0(FP), AX
	MOVQ value+8(FP), BX
	MOVQ BX, (AX)
	RET
