! A coupled ocean-atmosphere model with the communication of a real one: an ocean that makes many
! dependent reductions a step, an atmosphere that exchanges halos, and rare, lagged coupling.
! It is plain MPI, and knows nothing of Causeway.
program coupled
  use mpi
  use, intrinsic :: iso_fortran_env, only: int64, output_unit, real64
  use settings
  use grid
  use physics
  use coupler
  use hub
  use files
  implicit none

  integer :: step, last_step, history, provided, error
  integer(int64) :: hash
  real(real64) :: began, polled, heat_at_start, mean

  call MPI_Init_thread(MPI_THREAD_FUNNELED, provided, error)
  call read_settings()
  call make_grid()
  if (.not. is_hub) call make_coupler()
  call start_state()
  step = 0
  if (restart_in /= '') call transfer_restart(restart_in, step, writing=.false., suffix='')
  if (world_rank == 0 .and. history_file /= '') call open_history()
  heat_at_start = heat(MPI_COMM_WORLD)
  last_step = steps
  began = MPI_Wtime()
  polled = began

  if (is_hub) call run_hub()
  do while (step < last_step .and. .not. is_hub)
    if (is_due(coupler_period)) call couple_through_hub()
    if (is_due(forcing_period) .and. forcing_file /= '') call read_forcing(step/forcing_period)
    call start_coupling(step, last_step)
    step = step + 1
    if (ocean) call step_ocean()
    if (.not. ocean) call step_atmosphere()
    if (openmp) call step_columns_in_team(step)
    if (.not. openmp) call step_columns(step)
    call finish_coupling(step, last_step)
    if (ocean) call report_step()
    if (is_due(tile_files_period)) call write_tile_files(step)
    if (is_due(shared_file_period)) call write_shared_record(step/shared_file_period - 1)
    if (is_due(restart_period)) then
      call collect_flux()
      call dump_restart(output, step)
    end if
  end do
  if (coupler_period > 0) call stop_hub()
  call close_shared_file()

  if (.not. abs(heat(MPI_COMM_WORLD)/heat_at_start - 1) < 1e-9_real64) call fail('heat is not conserved')
  if (restart_out /= '') call transfer_restart(restart_out, step, writing=.true., suffix='')
  hash = checksum(MPI_COMM_WORLD, whole=.true.)
  if (world_rank == 0) then
    if (history_file /= '') close (history)
    write (output_unit, '(a,i0,a,z16.16)') 'coupled: ok steps ', step, ' checksum ', hash
  end if
  call free_grid()
  call MPI_Finalize(error)

contains

  logical function is_due(period)
    integer, intent(in) :: period

    is_due = period > 0 .and. mod(step, max(period, 1)) == 0
  end function

  subroutine open_history()
    character(200) :: cause

    open (newunit=history, file=history_file, position='append', iostat=error, iomsg=cause, &
          status=trim(merge('replace', 'unknown', restart_in == '')))
    if (error /= 0) call fail(trim(cause))
  end subroutine

  ! Rank 0 prints progress and decides when to end. The atmosphere hears of that in the next coupling.
  subroutine report_step()
    real(real64) :: now
    logical :: asked

    mean = heat(component)/(n*n*component_size)
    hash = checksum(component, whole=.false.)
    if (world_rank == 0) then
      now = MPI_Wtime()
      write (output_unit, '(a,i0,a,f0.3)') 'step ', step, ' seconds ', now - began
      flush (output_unit)
      if (history_file /= '') then
        write (history, '(i0,1x,es24.17,1x,z16.16)') step, mean, hash
        flush (history)
      end if
      asked = .false.
      if (stop_file /= '' .and. now - polled > 0.5) then
        inquire (file=stop_file, exist=asked)
        polled = now
      end if
      if (asked .or. now - began >= seconds) last_step = min(last_step, step + 1)
    end if
    call MPI_Bcast(last_step, 1, MPI_INTEGER, 0, component, error)
  end subroutine

end program
