# Builds the examples with stock MPICH's compilers: make -C examples OUT=DIR [DIR/PROGRAM]
OUT ?= ../target/examples
MPICC ?= mpicc
MPIFORT ?= mpifort
CFLAGS ?= -O2 -Wall -Wextra
FFLAGS ?= -O2 -Wall

MODEL = $(addprefix coupled/,settings.f90 grid.f90 ballast.f90 physics.f90 coupler.f90 hub.f90 files.f90 main.f90)

all: $(addprefix $(OUT)/,coupled elastic grid traffic patterns)

$(OUT)/coupled: $(MODEL)
	mkdir -p $(OUT)/modules
	$(MPIFORT) $(FFLAGS) -fopenmp -J $(OUT)/modules -o $@ $(MODEL)

$(OUT)/%: %.c common.h latency.h ../include/causeway.h
	mkdir -p $(OUT)
	$(MPICC) $(CFLAGS) -I../include -o $@ $<

.PHONY: all
