! Stands for the rest of a real model's fields. It is part of the answer.
!
! Plain ballast is noise, which does not compress and is all needed for a restart. With `--real-memory` it
! has the shares that were measured in ocean and atmosphere models: a fifth is zero, two thirds are smooth
! fields with land in them that change within ten steps, and a restart needs only a sixth.
module ballast
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use settings
  implicit none
  private
  public :: start_ballast, step_ballast, derive_ballast, hash_ballast, scramble

  integer(int64), allocatable, public :: noise(:)
  real(real64), allocatable, public :: prognostic(:)
  real(real64), allocatable :: derived(:, :), metrics(:), unused(:)

  ! A step changes one slice.
  integer, parameter :: noise_slices = 16, field_slices = 8

contains

  subroutine start_ballast(random, rank)
    integer(int64), intent(inout) :: random
    integer, intent(in) :: rank
    integer(int64) :: words, hundredth, at

    words = max(16_int64, int(memory_mb*1e6_real64/8, int64))
    hundredth = merge(words/100, 0_int64, real_memory)
    allocate (noise(merge(16_int64, words, real_memory)))
    allocate (prognostic(16*hundredth), derived(16*hundredth, 3), metrics(16*hundredth), unused(20*hundredth))
    do at = 1, size(noise, kind=int64)
      random = scramble(random)
      noise(at) = random
    end do
    unused = 0
    do at = 1, size(prognostic, kind=int64)
      metrics(at) = cos((at/360 + rank)*1e-4_real64)
      prognostic(at) = 280 + 10*sin(at*0.017_real64 + rank) + sin(at*1e-4_real64)
      if (modulo(at + at/360*7, 360_int64) < 90) prognostic(at) = 0
    end do
    call derive_ballast()
  end subroutine

  subroutine derive_ballast()
    call derive(1_int64, size(prognostic, kind=int64), 1.0_real64)
  end subroutine

  subroutine step_ballast(step, x)
    integer, intent(in) :: step
    real(real64), intent(in) :: x
    integer(int64) :: first, slice

    slice = size(noise, kind=int64)/noise_slices
    first = mod(step, noise_slices)*slice
    noise(first + 1:first + slice) = scramble(ieor(noise(first + 1:first + slice), transfer(x, first)))
    slice = size(prognostic, kind=int64)/field_slices
    first = mod(step, field_slices)*slice
    call derive(first + 1, first + slice, 1 + 1e-6_real64*(x - 0.5_real64))
  end subroutine

  subroutine derive(first, last, growth)
    integer(int64), intent(in) :: first, last
    real(real64), intent(in) :: growth
    integer(int64) :: at

    !$omp parallel do if (openmp)
    do at = first, last
      prognostic(at) = prognostic(at)*growth
      derived(at, 1) = prognostic(at)*metrics(at)*3.1_real64
      derived(at, 2) = prognostic(at)**2
      derived(at, 3) = prognostic(at)*1e-3_real64*(prognostic(at) - 260)
    end do
  end subroutine

  subroutine hash_ballast(hash)
    integer(int64), intent(inout) :: hash
    integer(int64) :: at

    do at = 1, size(noise, kind=int64)
      hash = scramble(ieor(hash, noise(at)))
    end do
    do at = 1, size(prognostic, kind=int64)
      hash = scramble(ieor(hash, iparity(transfer([prognostic(at), metrics(at), derived(at, :)], hash, 5))))
    end do
    if (any(abs(unused) > 0)) call fail('memory that was zero has changed')
  end subroutine

  ! Marsaglia's xorshift, which needs no unsigned arithmetic.
  elemental integer(int64) function scramble(word)
    integer(int64), intent(in) :: word

    scramble = ieor(word, ishft(word, 13))
    scramble = ieor(scramble, ishft(scramble, -7))
    scramble = ieor(scramble, ishft(scramble, 17))
  end function

end module
