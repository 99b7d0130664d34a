module tasks
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env
  use reprise
  implicit none
  interface
    integer(c_int) function run_command(command) bind(c, name='system')
      import
      character(kind=c_char), intent(in) :: command(*)
    end function
  end interface
contains
  subroutine print_warning(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: level(:)
    character(8) :: mode
    call reprise_get_view(task, 1, reprise_read_write, level)
    call get_command_argument(1, mode)
    open (11, file='warnings.txt')
    write (11, '(a)') 'thin layer'
    if (mode == 'one') call flush(11)
    if (mode == 'all') call flush()
    if (run_command('cat warnings.txt'//c_null_char) /= 0) error stop 'cat has failed'
    close (11)
  end subroutine
end module

program model
  use tasks
  implicit none
  type(reprise_partition) :: tiles
  type(reprise_field) :: level
  call reprise_initialize()
  tiles = reprise_create_partition(16, 1)
  level = reprise_create_field('level', tiles, reprise_real64)
  call reprise_launch(reprise_define_task('print_warning', print_warning), &
                      [reprise_access(level, tiles%whole, reprise_read_write)])
  open (10, file='checksum.txt')
  write (10, '(z16.16)') reprise_compute_checksum()
end program
