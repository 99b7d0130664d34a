! A READER of random_forcing.py.
program forcing_reader
  use reprise
  implicit none
  type(reprise_partition) :: tiles
  type(reprise_field) :: wind
  real(8), allocatable :: values(:)
  character(4096) :: pattern
  integer :: index

  call get_command_argument(1, pattern)
  allocate (values(nint(read_argument(2))))
  call reprise_initialize()
  tiles = reprise_create_partition(size(values), 4)
  wind = reprise_create_field('wind', tiles, reprise_real64)
  do index = 3, command_argument_count()
    call reprise_load_forcing(trim(pattern), [reprise_named_field('wind', wind)], tiles, read_argument(index), &
                              time_units='hours since 2024-02-27', calendar='standard')
    call reprise_read_field(wind, tiles%whole, values)
    print '(es25.17)', values
  end do

contains

  real(8) function read_argument(index) result(number)
    integer, intent(in) :: index
    character(40) :: text
    call get_command_argument(index, text)
    read (text, *) number
  end function
end program
