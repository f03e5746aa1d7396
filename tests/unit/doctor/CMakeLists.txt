taketurns_test(doctor taketurns_doctor)

foreach(script IN ITEMS doctor-answers-200-hellos-in-a-second doctor-takes-a-paused-peer-for-a-firewall
        doctor-blames-a-slow-path-for-its-own-losses doctor-overloads-a-very-slow-path)
  taketurns_reproducer(doctor doctor/${script}.py)
endforeach()
taketurns_reproducer(doctor doctor/doctor-tries-one-address-of-a-name.py SKIP_RETURN_CODE 2)
