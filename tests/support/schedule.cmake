# CTest reads this, and starts the longest tests first. Each line has rough seconds, and the tests that take as long.
function(takes seconds)
  foreach(name IN LISTS ARGN)
    set_tests_properties(${name} asan:${name} tsan:${name} PROPERTIES COST ${seconds})
  endforeach()
endfunction()

takes(180 hosts.doctor run_command.run_command)
takes(120 ShippedScenario.KeepsAllFourPromises/relaunch Overload.LateStartersWaitTheirTurn)
takes(60 NeighbourOnBuffer.BothSidesKeepTheirShare/1ms comparison.comparison comparison.robustness)
takes(60 independent.repeated-steps independent.routed-files independent.pytorch transfer.closing)
takes(40 ShippedScenario.KeepsAllFourPromises/rack_scale EcmpScenario.TakesTurnsWithinTheBound/crowded_pod)
takes(40 audit_command.audit_command transfer.batches kernel_fabric.kernel_fabric hosts.networks independent.files)
