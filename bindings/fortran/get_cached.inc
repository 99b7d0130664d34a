! For gfortran 12 and other compilers than gfortran. See get_cached_interface.inc for the rest.

! Returns the object that `build` allocates from the inputs, which it reads with reprise_get_argument. A node keeps one
! for each `build` and `tile`, and builds it again if the inputs differ. It is valid until the task returns.
! Omit the arguments `unused`: see TextLengths in descriptor.hpp.
function reprise_get_cached(tile, build, destroy, input1, input2, input3, input4, input5, input6, &
                            unused1, unused2, unused3, unused4, unused5, unused6) result(object)
  integer, intent(in) :: tile
  procedure(reprise_cache_builder) :: build
  procedure(reprise_cache_destructor) :: destroy
  type(*), dimension(..), intent(in), optional :: input1, input2, input3, input4, input5, input6
  character(*), intent(in), optional :: unused1, unused2, unused3, unused4, unused5, unused6
  type(c_ptr) :: object
  if (present(unused1)) error stop 'reprise_get_cached takes at most 6 inputs'
  object = c_get_cached(tile, c_funloc(build), c_funloc(destroy), input1, input2, input3, input4, input5, input6, &
                        [len(unused1, c_size_t), len(unused2, c_size_t), len(unused3, c_size_t), &
                         len(unused4, c_size_t), len(unused5, c_size_t), len(unused6, c_size_t)])
end function
