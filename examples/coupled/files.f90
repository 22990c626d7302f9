! What a model reads and writes as it goes: forcing, diagnostics and restart files.
module files
  use mpi
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use settings
  use grid
  use ballast
  use physics, only: temperature, tracer, flux
  implicit none
  private
  public :: read_forcing, write_tile_files, write_shared_record, close_shared_file, transfer_restart, dump_restart

  ! With 16 ranks a dump is 150 files and 14 MB, as in MITgcm's coupled case, and a record is 10 MB in all.
  integer, parameter :: tile_fields = 5, tile_levels = 22, shared_levels = 80
  ! 64 KiB a rank.
  integer, parameter :: forcing_levels = 8

  integer :: shared_file = MPI_FILE_NULL
  integer :: status
  character(200) :: cause

contains

  ! Any file will do. It is read as records of one piece a rank, from its start again when it runs out.
  subroutine read_forcing(record)
    integer, intent(in) :: record
    integer(int64) :: words(n, n, forcing_levels), bytes, pieces
    integer :: file

    open (newunit=file, file=forcing_file, access='stream', action='read', status='old', iostat=status, iomsg=cause)
    call check(forcing_file)
    inquire (file, size=bytes)
    pieces = bytes/(8*size(words))
    if (pieces == 0) call fail(trim(forcing_file)//' is under 64 KiB')
    read (file, pos=1 + 8*size(words)*mod(int(record, int64)*model_size + world_rank, pieces), &
          iostat=status, iomsg=cause) words
    call finish(file, forcing_file)
    tracer = 0.99_real64*tracer + modulo(iparity(words, dim=3), 1000_int64)*1e-5_real64
  end subroutine

  ! A data file and a description for each field and tile, each looked for first.
  subroutine write_tile_files(step)
    integer, intent(in) :: step
    character(4200) :: stem
    logical :: exists
    integer :: field, file

    do field = 1, tile_fields
      write (stem, '(2a,i0,a,i10.10,a,i0)') trim(output), '/field', field, '.', step, '.', world_rank
      inquire (file=trim(stem)//'.data', exist=exists)
      open (newunit=file, file=trim(stem)//'.data', access='stream', status=trim(merge('replace', 'new    ', exists)), &
            iostat=status, iomsg=cause)
      if (status == 0) write (file, iostat=status, iomsg=cause) field*profile(tile_levels)
      call finish(file, stem)
      open (newunit=file, file=trim(stem)//'.meta', iostat=status, iomsg=cause)
      if (status == 0) write (file, '(a,3(1x,i0),a,i0)', iostat=status, iomsg=cause) &
        'extents', n, n, tile_levels, ' step ', step
      call finish(file, stem)
    end do
  end subroutine

  ! A component's ranks write one file together, in which their tiles alternate on each level.
  subroutine write_shared_record(record)
    integer, intent(in) :: record
    integer, parameter :: words = n*n*shared_levels
    integer :: layout, error

    if (shared_file == MPI_FILE_NULL) then
      call MPI_File_open(component, trim(output)//trim(merge('/ocean.data     ', '/atmosphere.data', ocean)), &
                         ior(MPI_MODE_WRONLY, MPI_MODE_CREATE), MPI_INFO_NULL, shared_file, error)
      if (error /= MPI_SUCCESS) call fail('cannot open a shared file in '//trim(output))
      call MPI_Type_create_subarray(2, [n*n*component_size, shared_levels], [n*n, shared_levels], &
                                    [n*n*component_rank, 0], MPI_ORDER_FORTRAN, MPI_DOUBLE_PRECISION, layout, error)
      call MPI_Type_commit(layout, error)
      call MPI_File_set_view(shared_file, 0_MPI_OFFSET_KIND, MPI_DOUBLE_PRECISION, layout, 'native', MPI_INFO_NULL, error)
      call MPI_Type_free(layout, error)
    end if
    call MPI_File_write_at_all(shared_file, int(record, MPI_OFFSET_KIND)*words, profile(shared_levels), words, &
                               MPI_DOUBLE_PRECISION, MPI_STATUS_IGNORE, error)
    if (error /= MPI_SUCCESS) call fail('cannot write a shared file in '//trim(output))
  end subroutine

  subroutine close_shared_file()
    integer :: error

    if (shared_file == MPI_FILE_NULL) return
    call MPI_File_close(shared_file, error)
    if (error /= MPI_SUCCESS) call fail('cannot close a shared file in '//trim(output))
  end subroutine

  function profile(levels)
    integer, intent(in) :: levels
    real(real64) :: profile(n, n, levels)
    integer :: level

    do level = 1, levels
      profile(:, :, level) = temperature(1:n, 1:n) - 0.1_real64*level*tracer
    end do
  end function

  function restart_path(directory) result(path)
    character(*), intent(in) :: directory
    character(4200) :: path

    write (path, '(2a,i0)') trim(directory), '/restart.', world_rank
  end function

  ! A new dump gets its name only when it is whole, so that a crash leaves the last one.
  subroutine dump_restart(directory, step)
    character(*), intent(in) :: directory
    integer, intent(inout) :: step

    call transfer_restart(directory, step, writing=.true., suffix='.new')
    call rename(trim(restart_path(directory))//'.new', trim(restart_path(directory)), status)
    if (status /= 0) call fail('cannot rename '//trim(restart_path(directory))//'.new')
  end subroutine

  ! Writes or reads this rank's restart file.
  subroutine transfer_restart(directory, step, writing, suffix)
    character(*), intent(in) :: directory, suffix
    integer, intent(inout) :: step
    logical, intent(in) :: writing
    integer :: file

    open (newunit=file, file=trim(restart_path(directory))//suffix, access='stream', &
          status=trim(merge('replace', 'old    ', writing)), iostat=status, iomsg=cause)
    call check(restart_path(directory))
    if (writing) then
      write (file, iostat=status, iomsg=cause) step, temperature, tracer, noise, prognostic
      if (status == 0 .and. coupler_period > 0) write (file, iostat=status, iomsg=cause) flux
    else
      read (file, iostat=status, iomsg=cause) step, temperature, tracer, noise, prognostic
      if (status == 0 .and. coupler_period > 0) read (file, iostat=status, iomsg=cause) flux
      call derive_ballast()
    end if
    call finish(file, restart_path(directory))
  end subroutine

  subroutine finish(file, path)
    integer, intent(in) :: file
    character(*), intent(in) :: path

    if (status == 0) close (file, iostat=status, iomsg=cause)
    call check(path)
  end subroutine

  subroutine check(path)
    character(*), intent(in) :: path

    if (status /= 0) call fail(trim(path)//': '//trim(cause))
  end subroutine

end module
