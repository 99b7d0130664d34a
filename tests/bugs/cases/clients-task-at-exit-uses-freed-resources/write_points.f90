module point_output
  use reprise
  implicit none
contains
  subroutine write_step(task)
    type(reprise_task), intent(in) :: task
    character(:), allocatable :: path
    integer :: step
    call reprise_get_argument(task, 1, step)
    call reprise_get_staging_path(task, path)
    open (10, file=path, action='write')
    write (10, '(i0)') step
    close (10)
  end subroutine
end module

program write_points
  use point_output
  implicit none
  character(8) :: mode
  integer :: step
  integer(8) :: checksum
  call get_command_argument(1, mode)
  call reprise_initialize()
  do step = 1, 2
    call reprise_launch(reprise_define_task('write_step', write_step), argument1=step, point_count=8, &
                        output_path='point_{}.txt')
    if (step == 1 .or. mode == 'control') checksum = reprise_compute_checksum()
  end do
end program
