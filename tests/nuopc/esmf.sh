# shellcheck shell=bash
# Builds the NUOPC application as $model.
# shellcheck source=tests/nuopc/burst.sh
. "$(dirname "${BASH_SOURCE[0]}")/burst.sh"
# shellcheck disable=SC2034
features=${FEATURES-shared,threads}

if [[ -z ${ESMF:-} ]]; then
  ESMF=$TOP/esmf
  micromamba create -q -y -p "$ESMF" -c conda-forge "esmf=${ESMF_VERSION:-8.9.1}=mpi_mpich*" || broken "no ESMF"
fi
gfortran -O1 -fopenmp -ffree-line-length-none -J "$TOP" -I "$ESMF/mod" "$HERE"/{component,coupled}.f90 -o "$model" -L "$ESMF/lib" \
  -Wl,--no-as-needed -lesmf -lpioc -Wl,-rpath,"$ESMF/lib",--disable-new-dtags,--allow-shlib-undefined ||
  broken "the model does not build"
