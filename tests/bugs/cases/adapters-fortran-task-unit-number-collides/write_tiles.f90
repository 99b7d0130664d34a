module tile_output
  use reprise
  implicit none
contains
  subroutine write_tile(task)
    type(reprise_task), intent(in) :: task
    character(:), allocatable :: path
    logical :: has_fixed_unit
    integer :: unit, row
    call reprise_get_argument(task, 1, has_fixed_unit)
    call reprise_get_staging_path(task, path)
    if (has_fixed_unit) then
      unit = 10
      open (unit, file=path, action='write')
    else
      open (newunit=unit, file=path, action='write')
    end if
    do row = 1, 5000
      write (unit, '(2i8)') reprise_get_point(task), row
    end do
    close (unit)
  end subroutine
end module

program write_tiles
  use tile_output
  implicit none
  character(8) :: mode
  call get_command_argument(1, mode)
  call reprise_initialize()
  call reprise_launch(reprise_define_task('write_tile', write_tile), argument1=mode == 'trigger', point_count=16, &
                      output_path='tile_{}.txt')
end program
