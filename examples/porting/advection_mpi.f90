! Each rank has a block of rows.
program advection_mpi
  use advection_kernels
  use mpi_f08
  implicit none
  real(real64), allocatable, asynchronous :: tracer(:, :, :)
  integer :: nx, step_count, rank, rank_count, first, last, step, now
  integer(int64) :: checksum
  real(real64) :: start_time, seconds

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count)
  nx = get_integer_argument(1, 256)
  step_count = get_integer_argument(2, 1000)
  if (nx < ghost_width*rank_count) error stop 'each rank needs at least 2 rows'
  first = rank*nx/rank_count + 1
  last = (rank + 1)*nx/rank_count
  allocate (tracer(-1:nx + 2, first - 2:last + 2, 0:1), source=0d0)
  call initialize_rows(nx, first, last, tracer(:, :, 0))

  call MPI_Barrier(MPI_COMM_WORLD)
  start_time = MPI_Wtime()
  do step = 0, step_count - 1
    now = mod(step, 2)
    call exchange_ghost_cells()
    call advect_rows(nx, first, last, tracer(:, :, now), tracer(:, :, 1 - now))
  end do
  call MPI_Barrier(MPI_COMM_WORLD)
  seconds = MPI_Wtime() - start_time

  checksum = compute_checksum(nx, first, last, tracer(:, :, mod(step_count, 2)))
  call MPI_Allreduce(MPI_IN_PLACE, checksum, 1, MPI_INTEGER8, MPI_SUM, MPI_COMM_WORLD)
  if (rank == 0) call print_summary(checksum, seconds)
  call MPI_Finalize()

contains

  subroutine exchange_ghost_cells()
    type(MPI_Request) :: requests(4)
    integer :: below, above, length
    below = modulo(rank - 1, rank_count)
    above = modulo(rank + 1, rank_count)
    length = ghost_width*size(tracer, 1)
    call MPI_Irecv(tracer(-1, first - 2, now), length, MPI_REAL8, below, 0, MPI_COMM_WORLD, requests(1))
    call MPI_Irecv(tracer(-1, last + 1, now), length, MPI_REAL8, above, 1, MPI_COMM_WORLD, requests(2))
    tracer(-1:0, first:last, now) = tracer(nx - 1:nx, first:last, now)
    tracer(nx + 1:nx + 2, first:last, now) = tracer(1:2, first:last, now)
    call MPI_Isend(tracer(-1, last - 1, now), length, MPI_REAL8, above, 0, MPI_COMM_WORLD, requests(3))
    call MPI_Isend(tracer(-1, first, now), length, MPI_REAL8, below, 1, MPI_COMM_WORLD, requests(4))
    call MPI_Waitall(4, requests, MPI_STATUSES_IGNORE)
  end subroutine

end program
