! From gfortran 13 on, only a class(*) argument has the length of a text. C++ defines this procedure, which
! get_cached.inc describes.
interface
  module function reprise_get_cached(tile, build, destroy, input1, input2, input3, input4, input5, input6) result(object)
    integer, intent(in) :: tile
    procedure(reprise_cache_builder) :: build
    procedure(reprise_cache_destructor) :: destroy
    class(*), dimension(..), intent(in), optional :: input1, input2, input3, input4, input5, input6
    type(c_ptr) :: object
  end function
end interface
