# The backend's wrappers refused a traced collective and an unhashable future

## Found by

The tester of the clients.

## How it showed

`init_process_group` raised `ValueError` if the program had wrapped `all_reduce` (`torch/traced-collectives-keep-a-job-from-starting`). A dataclass that derives from `Future` raised `TypeError`. Release 0.4 had neither fault.

## Cause

Every function in a wrapper's closure was taken for the collective. Futures were the keys of a dictionary.

## Fix

Only the variable that leads to PyTorch's function of that name is replaced, below the program's wrapper where that can be found. Futures go by their ids.

## Cost

None.

## Test

`test_a_program_may_have_wrapped_the_collectives` and `test_a_subclass_of_future_need_not_be_hashable`.

## Tried and failed

Nothing.
