#include "textflag.h"

// func LoadLines(address unsafe.Pointer, lineCount int)
TEXT ·LoadLines(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ lineCount+8(FP), CX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	DECQ       CX
	JNZ        loop
	RET

// func loadAddresses(addresses *uintptr, count int)
TEXT ·loadAddresses(SB), NOSPLIT, $0-16
	MOVQ addresses+0(FP), AX
	MOVQ count+8(FP), CX

loop:
	MOVQ       (AX), BX
	PREFETCHT0 (BX)
	ADDQ       $8, AX
	DECQ       CX
	JNZ        loop
	RET

// func loadLinesForWrite(address unsafe.Pointer, lineCount int)
TEXT ·loadLinesForWrite(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ lineCount+8(FP), CX

loop:
	// PREFETCHW (AX), which the assembler lacks. Processors without it do nothing.
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08
	ADDQ $64, AX
	DECQ CX
	JNZ  loop
	RET
