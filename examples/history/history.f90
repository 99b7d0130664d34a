! Heat diffusion on a ring, with the files of a traditional model, all written outside tasks: it appends to model.log,
! writes history.nc, and saves restart.bin, from which the next job in the same directory continues.
!
! Usage: history STEP_COUNT [TILE_COUNT]
module history_tasks
  use, intrinsic :: iso_fortran_env, only: real64
  use reprise
  implicit none
contains
  subroutine diffuse(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: tile(:), halo(:), output(:)
    call reprise_get_view(task, 1, reprise_read, tile)
    call reprise_get_view(task, 2, reprise_read, halo)
    call reprise_get_view(task, 3, reprise_write, output)
    output = tile + 0.25_real64 * (eoshift(tile, -1, halo(1)) - 2 * tile + eoshift(tile, 1, halo(2)))
    call reprise_set_result(task, maxval(output))
  end subroutine
end module

program history
  use history_file
  use history_tasks
  implicit none
  integer, parameter :: cell_count = 4096, log_interval = 10, history_interval = 200, restart_interval = 1000
  type(reprise_partition) :: ring
  type(reprise_subset) :: cells, halos
  type(reprise_field) :: current, next, previous
  type(reprise_task_type) :: diffuse_task
  type(reprise_future) :: maxima, maximum
  real(real64) :: temperatures(cell_count), max_temperature
  integer :: step, first_step, last_step, tile_count, log_unit, t

  call read_restart()
  last_step = first_step + read_argument(1, 1000) - 1
  tile_count = read_argument(2, 16)
  open (newunit=log_unit, file='model.log', position='append')
  write (log_unit, '(a, i0)') 'the job starts at step ', first_step
  call create_history('history.nc', cell_count)

  call reprise_initialize()
  diffuse_task = reprise_define_task('diffuse', diffuse, result_type=reprise_real64)
  ring = reprise_create_partition(cell_count, tile_count)
  halos = reprise_create_subset_list([(reprise_create_subset(modulo([ring%first(t) - 2, ring%last(t)], cell_count) + 1), &
                                       t = 1, tile_count)])
  cells = reprise_create_range(1, cell_count)
  current = reprise_create_field('current', ring, reprise_real64)
  next = reprise_create_field('next', ring, reprise_real64)
  call reprise_write_field(current, cells, temperatures)

  do step = first_step, last_step
    call reprise_launch(diffuse_task, [reprise_access(current, ring%tile_list, reprise_read), &
                                       reprise_access(current, halos, reprise_read), &
                                       reprise_access(next, ring%tile_list, reprise_write)], &
                        point_count=tile_count, result=maxima)
    previous = current; current = next; next = previous
    if (mod(step, log_interval) == 0) then
      call reprise_reduce(reprise_max, [maxima], maximum)
      call reprise_wait(maximum, max_temperature)
      write (log_unit, '(a, i0, a, es22.15)') 'step ', step, ' maximum', max_temperature
      flush (log_unit)
    end if
    if (mod(step, history_interval) == 0 .or. step == last_step) then
      call reprise_read_field(current, cells, temperatures)
      call append_history(temperatures)
    end if
    if (mod(step, restart_interval) == 0 .or. step == last_step) call write_restart()
  end do
  call close_history()
  close (log_unit)
  print '(a, z16.16)', 'checksum ', reprise_compute_checksum()

contains
  integer function read_argument(number, default_value) result(value)
    integer, intent(in) :: number, default_value
    character(32) :: text
    value = default_value
    call get_command_argument(number, text)
    if (text /= '') read (text, *) value
  end function

  subroutine read_restart()
    logical :: has_restart
    integer :: unit, cell
    inquire (file='restart.bin', exist=has_restart)
    if (has_restart) then
      open (newunit=unit, file='restart.bin', form='unformatted')
      read (unit) first_step, temperatures
      close (unit)
    else
      first_step = 1
      temperatures = [(real(mod(cell, 1000), real64), cell = 1, cell_count)]
    end if
  end subroutine

  subroutine write_restart()
    integer :: unit
    open (newunit=unit, file='restart.bin', form='unformatted')
    write (unit) step + 1, temperatures
    close (unit)
    print '(a, i0)', 'saved step ', step
  end subroutine
end program
