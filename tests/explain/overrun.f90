! Usage: overrun_in_fortran ACCESS INDEX. As overrun.c, so both arguments count from 0.
module overrun_tasks
  use, intrinsic :: iso_fortran_env, only: real64
  use reprise
  implicit none
contains
  subroutine increment_element(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: view(:)
    integer :: access, element
    call reprise_get_argument(task, 1, access)
    call reprise_get_argument(task, 2, element)
    call reprise_get_view(task, access + 1, merge(reprise_read, reprise_read_write, access == 0), view)
    view(element + 1) = view(element + 1) + 1
  end subroutine
end module

program overrun
  use overrun_tasks
  implicit none
  type(reprise_partition) :: mesh
  type(reprise_field) :: depth
  type(reprise_access) :: accesses(2)
  character(20) :: text
  integer :: access, element

  call get_command_argument(1, text)
  read (text, *) access
  call get_command_argument(2, text)
  read (text, *) element
  call reprise_initialize()
  mesh = reprise_create_partition([10, 10, 10])
  depth = reprise_create_field('depth', mesh, reprise_real64)
  accesses = [reprise_access(depth, mesh%tiles(1), reprise_read), reprise_access(depth, mesh%tiles(2), reprise_read_write)]
  call reprise_launch(reprise_define_task('increment_element', increment_element), accesses, access, element)
end program
